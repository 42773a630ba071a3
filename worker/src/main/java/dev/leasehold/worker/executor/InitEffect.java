package dev.leasehold.worker.executor;

import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.object.ObjectEvent;
import java.util.List;

/** A message or event of a provisional {@code init}. It is stored until the creation is decided. */
sealed interface InitEffect {
  Codec<InitEffect> CODEC = Codec.of(InitEffect.class);

  @Tag(0)
  record Send(List<String> targets, ObjectMessage message) implements InitEffect {}

  @Tag(1)
  record Emit(ObjectEvent event) implements InitEffect {}
}
