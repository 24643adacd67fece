package net.redwater.netdb.core.collection;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A list in insertion order whose elements hold their own links, so that adding and removing allocate and hash nothing. An element is
 * in at most one list at a time.
 */
public final class IntrusiveList<E extends IntrusiveList.Node<E>> {
    private @Nullable E first;
    private @Nullable E last;
    private int size;

    /** The superclass of the elements. */
    public abstract static class Node<E extends Node<E>> {
        @Nullable
        IntrusiveList<E> list;

        @Nullable
        E previous;

        @Nullable
        E next;
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    /** Appends {@code element}, which must be in no list. */
    public void addLast(E element) {
        assert element.list == null : "element is already in a list";
        element.list = this;
        element.previous = last;
        if (last == null) {
            first = element;
        } else {
            last.next = element;
        }
        last = element;
        size++;
    }

    /** Returns false if {@code element} was not in this list. */
    @SuppressWarnings("ReferenceEquality")
    public boolean remove(E element) {
        if (element.list != this) {
            return false;
        }
        if (element.previous == null) {
            first = element.next;
        } else {
            element.previous.next = element.next;
        }
        if (element.next == null) {
            last = element.previous;
        } else {
            element.next.previous = element.previous;
        }
        element.list = null;
        element.previous = null;
        element.next = null;
        size--;
        return true;
    }

    /** Removes and returns the oldest element, or returns null if there is none. */
    public @Nullable E pollFirst() {
        E element = first;
        if (element != null) {
            remove(element);
        }
        return element;
    }

    /** Returns a copy. */
    public List<E> toList() {
        List<E> elements = new ArrayList<>(size);
        for (E element = first; element != null; element = element.next) {
            elements.add(element);
        }
        return elements;
    }
}
