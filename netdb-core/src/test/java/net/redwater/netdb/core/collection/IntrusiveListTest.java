package net.redwater.netdb.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IntrusiveListTest {
    private static final class Element extends IntrusiveList.Node<Element> {}

    private final IntrusiveList<Element> list = new IntrusiveList<>();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void removedElementCanBeAppendedAgain(int removedIndex) {
        List<Element> expected = new ArrayList<>(List.of(new Element(), new Element(), new Element()));
        expected.forEach(list::addLast);
        Element removed = expected.remove(removedIndex);

        assertThat(list.remove(removed)).isTrue();
        assertThat(list.toList()).isEqualTo(expected);

        list.addLast(removed);
        expected.add(removed);
        assertThat(list.size()).isEqualTo(3);
        expected.forEach(element -> assertThat(list.pollFirst()).isSameAs(element));
        assertThat(list.pollFirst()).isNull();
        assertThat(list.isEmpty()).isTrue();
    }

    @Test
    void ignoresRemovalOfAnElementThatItDoesNotContain() {
        Element element = new Element();
        list.addLast(element);

        assertThat(new IntrusiveList<Element>().remove(element)).isFalse();
        assertThat(list.remove(new Element())).isFalse();
        assertThat(list.toList()).containsExactly(element);
    }
}
