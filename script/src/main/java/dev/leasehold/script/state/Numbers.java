package dev.leasehold.script.state;

/** Chooses the Java type of a number, which is the same in the state and in scripts. */
public final class Numbers {
  private Numbers() {}

  /** Returns an {@code Integer} if that is exact, else a {@code Double}. */
  public static Object boxNumber(double number) {
    int integer = (int) number;
    return Double.doubleToRawLongBits(integer) == Double.doubleToRawLongBits(number)
        ? (Object) integer
        : (Object) number;
  }

  /**
   * Like {@link #boxNumber}, but throws {@link InvalidValueException} unless {@code number} is
   * finite.
   */
  public static Object boxFiniteNumber(double number) {
    if (!Double.isFinite(number)) {
      throw new InvalidValueException("is " + number + ", which cannot be saved");
    }
    return boxNumber(number);
  }
}
