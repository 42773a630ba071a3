package dev.leasehold.protocol.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a component that was added to a record after its format was released. Added components
 * follow all others, in the order of their addition. A record can have 16.
 *
 * <p>Bytes that lack the component decode to its default: null if it is {@code @Nullable}, and
 * otherwise zero, false, empty or the first enum constant. Other types must be {@code @Nullable}.
 *
 * <p>While the component has its default, the record is encoded exactly as before. An earlier
 * program refuses to decode any other value.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Added {}
