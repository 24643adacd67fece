package net.redwater.netdb.fuzz;

import java.util.function.BiConsumer;
import net.redwater.netdb.core.runtime.Environment;
import net.redwater.netdb.core.runtime.Storage;
import net.redwater.netdb.testbed.driver.ForwardingStorage;

/** Edits the keys and values that a restarting router loads from its disk. */
final class StorageInjector extends Injector {
    @Override
    public Environment customizeEnvironment(int routerIndex, Environment environment) {
        Storage disk = environment.storage();
        Storage storage = new ForwardingStorage(disk) {
            @Override
            public void load(Table table, BiConsumer<byte[], byte[]> visitor) {
                Mutator mutator = getMutator();
                disk.load(
                        table,
                        (key, value) -> visitor.accept(
                                mutator.readInt(8) == 1 ? mutator.mutateMessage(key) : key,
                                mutator.readInt(2) == 1 ? mutator.mutateMessage(value) : value));
            }
        };
        return environment.withStorage(storage);
    }
}
