package net.redwater.netdb.core.terms;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** One transition. {@code action} modifies a copy of the state in which the step was listed. */
record Step(Supplier<String> description, Consumer<ModelState> action) {
    ModelState applyTo(ModelState state) {
        ModelState next = state.copy();
        action.accept(next);
        return next;
    }
}
