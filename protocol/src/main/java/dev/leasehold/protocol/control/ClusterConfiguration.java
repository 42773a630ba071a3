package dev.leasehold.protocol.control;

import dev.leasehold.protocol.auth.TokenKey;
import dev.leasehold.protocol.shard.WorldSettings;
import java.util.List;

/**
 * What every worker and gateway keeps a copy of.
 *
 * @param version rises with every change of the settings or keys
 * @param tokenKeys oldest first; once {@code version} is positive, one of them can sign admin
 *     tokens
 */
public record ClusterConfiguration(long version, WorldSettings settings, List<TokenKey> tokenKeys) {
  public static final ClusterConfiguration INITIAL =
      new ClusterConfiguration(0, WorldSettings.INITIAL, List.of());
}
