package net.redwater.netdb.router.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import net.redwater.netdb.core.runtime.LookupFilter;
import net.redwater.netdb.core.wire.DatagramType;
import net.redwater.netdb.core.wire.Envelope;

/** Compiles a {@link LookupFilter} to classic BPF, which Linux runs before it queues a datagram. It needs no privilege. */
final class SocketFilter {
    private static final int SOL_SOCKET = 1;
    private static final int SO_ATTACH_FILTER = 26;
    private static final int SO_DETACH_FILTER = 27;

    /** {@code struct sock_fprog}. Netty has epoll only for 64-bit platforms. */
    private static final int DESCRIPTOR_BYTES = 16;

    private static final ChannelOption<ByteBuffer> ATTACH_FILTER =
            new RawUnixChannelOption("SO_ATTACH_FILTER", SOL_SOCKET, SO_ATTACH_FILTER, DESCRIPTOR_BYTES);
    private static final ChannelOption<Integer> DETACH_FILTER =
            new IntegerUnixChannelOption("SO_DETACH_FILTER", SOL_SOCKET, SO_DETACH_FILTER);

    private static final int INSTRUCTION_BYTES = 8;
    private static final int MAX_PROGRAM_BYTES = 256 * INSTRUCTION_BYTES;

    // Opcodes and special offsets of linux/filter.h. Ordinary offsets count from the UDP header.
    private static final int LOAD_CONSTANT = 0x00;
    private static final int LOAD_WORD = 0x20;
    private static final int LOAD_HALFWORD = 0x28;
    private static final int LOAD_BYTE = 0x30;

    private static final int COPY_TO_X = 0x07;
    private static final int ADD_X = 0x0c;
    private static final int MULTIPLY = 0x24;
    private static final int AND = 0x54;
    private static final int SHIFT_RIGHT = 0x74;
    private static final int JUMP = 0x05;
    private static final int JUMP_IF_EQUAL = 0x15;
    private static final int JUMP_IF_AT_LEAST = 0x35;
    private static final int RETURN = 0x06;
    private static final int RANDOM_OFFSET = -0x1000 + 56;
    private static final int IP_HEADER_OFFSET = -0x100000;

    private static final int IPV4_SOURCE_OFFSET = IP_HEADER_OFFSET + 12;
    private static final int IPV6_SOURCE_OFFSET = IP_HEADER_OFFSET + 8;
    private static final int IPV6_MIN_FIRST_BYTE = 0x60;
    private static final int SOURCE_PORT_OFFSET = 0;
    private static final int UDP_HEADER_BYTES = 8;
    private static final int ACCEPT = -1;
    private static final int DISCARD = 0;

    private final ByteBuffer program;

    private SocketFilter(ByteBuffer program) {
        this.program = program;
    }

    /** Replaces the filter of {@code channel}, or removes it and throws {@link ChannelException} if the kernel refuses. */
    static void attachFilter(EpollDatagramChannel channel, LookupFilter filter) {
        ByteBuf memory = channel.alloc().directBuffer(MAX_PROGRAM_BYTES);
        try {
            ByteBuffer program = memory.nioBuffer(0, MAX_PROGRAM_BYTES).slice().order(ByteOrder.nativeOrder());
            new SocketFilter(program).writeProgram(filter);
            ByteBuffer descriptor = ByteBuffer.allocate(DESCRIPTOR_BYTES)
                    .order(ByteOrder.nativeOrder())
                    .putShort(0, (short) (program.position() / INSTRUCTION_BYTES))
                    .putLong(Long.BYTES, Buffer.memoryAddress(program));
            channel.config().setOption(ATTACH_FILTER, descriptor);
        } catch (ChannelException exception) {
            // The previous filter must not outlive the overload.
            channel.config().setOption(DETACH_FILTER, 0);
            throw exception;
        } finally {
            memory.release();
        }
    }

    private void writeProgram(LookupFilter filter) {
        writeInstruction(LOAD_BYTE, UDP_HEADER_BYTES);
        writeInstruction(AND, ~Envelope.EXTENDED_FLAG);
        writeAcceptUnless(JUMP_IF_EQUAL, DatagramType.QUERY.getCode());
        // A shorter datagram fails this load and is discarded, as the router would discard it.
        writeInstruction(LOAD_BYTE, UDP_HEADER_BYTES + LookupFilter.PRIORITY_OFFSET);
        writeAcceptUnless(JUMP_IF_AT_LEAST, 1);
        writeBucketIndex(filter.portsIgnored());
        for (int index = 0; index < LookupFilter.BUCKET_COUNT; index++) {
            double passProbability = filter.passProbabilities()[index];
            if (passProbability < 1) {
                writeJump(JUMP_IF_EQUAL, index, 0, 4);
                writeInstruction(LOAD_WORD, RANDOM_OFFSET);
                writeAcceptUnless(JUMP_IF_AT_LEAST, (int) (long) Math.scalb(passProbability, Integer.SIZE));
                writeInstruction(RETURN, DISCARD);
            }
        }
        writeInstruction(RETURN, ACCEPT);
    }

    /** Leaves {@link LookupFilter#getBucketIndex} in the accumulator. An IPv6 socket may receive IPv4 as well. */
    private void writeBucketIndex(boolean portsIgnored) {
        writeInstruction(LOAD_BYTE, IP_HEADER_OFFSET);
        writeJump(JUMP_IF_AT_LEAST, IPV6_MIN_FIRST_BYTE, 0, 4);

        writeInstruction(LOAD_HALFWORD, portsIgnored ? IPV6_SOURCE_OFFSET + 4 : SOURCE_PORT_OFFSET);
        writeInstruction(COPY_TO_X, 0);
        writeInstruction(LOAD_WORD, IPV6_SOURCE_OFFSET + (portsIgnored ? 0 : 12));
        writeInstruction(JUMP, 3);

        writeInstruction(portsIgnored ? LOAD_CONSTANT : LOAD_HALFWORD, portsIgnored ? 0 : SOURCE_PORT_OFFSET);
        writeInstruction(COPY_TO_X, 0);
        writeInstruction(LOAD_WORD, IPV4_SOURCE_OFFSET);

        writeInstruction(ADD_X, 0);
        writeInstruction(MULTIPLY, LookupFilter.HASH_MULTIPLIER);
        writeInstruction(SHIFT_RIGHT, Integer.SIZE - LookupFilter.BUCKET_INDEX_BITS);
    }

    private void writeAcceptUnless(int jumpOpcode, int operand) {
        writeJump(jumpOpcode, operand, 1, 0);
        writeInstruction(RETURN, ACCEPT);
    }

    private void writeInstruction(int opcode, int operand) {
        writeJump(opcode, operand, 0, 0);
    }

    private void writeJump(int opcode, int operand, int skipCountIfTrue, int skipCountIfFalse) {
        program.putShort((short) opcode)
                .put((byte) skipCountIfTrue)
                .put((byte) skipCountIfFalse)
                .putInt(operand);
    }
}
