package dev.leasehold.script.graal;

import java.util.Arrays;

/** Collects the elements of one array, or the arguments of one call. */
public final class ArrayBuilder {
  private Object[] elements = new Object[12];
  private int size;

  public int size() {
    return size;
  }

  public void add(Object element) {
    if (size == elements.length) {
      elements = Arrays.copyOf(elements, 2 * size);
    }
    elements[size++] = element;
  }

  public Object build(Realm realm) {
    return realm.createArray(elements, size);
  }

  public Object[] toArray() {
    return Arrays.copyOf(elements, size);
  }
}
