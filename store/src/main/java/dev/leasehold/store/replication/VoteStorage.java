package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The current term and vote, synced before each change takes effect. The file has a fixed size and
 * is overwritten in place, so an election waits for no file system journal commit. Thread-safe.
 */
final class VoteStorage implements RaftMetaStorage {
  private static final Codec<Vote> CODEC = Codec.of(Vote.class);

  private static final int CONTENT_BYTES = 120;

  private final Path file;
  private final Consumer<IOException> errorHandler;
  private volatile Vote vote;
  private boolean hasFixedSize;

  record Vote(long term, @Nullable String candidateName) {}

  VoteStorage(Path file, Consumer<IOException> errorHandler) throws IOException {
    this.file = file;
    this.errorHandler = errorHandler;
    byte[] content = DurableFiles.readChecked(file);
    vote = content == null ? new Vote(0, null) : CODEC.read(new ByteReader(content));
  }

  @Override
  public synchronized boolean setTermAndVotedFor(long term, PeerId candidate) {
    Vote newVote = new Vote(term, candidate.isEmpty() ? null : candidate.getIp());
    try {
      byte[] content = Arrays.copyOf(CODEC.encode(newVote), CONTENT_BYTES);
      if (hasFixedSize) {
        DurableFiles.overwriteChecked(file, content);
      } else {
        DurableFiles.writeChecked(file, content);
        hasFixedSize = true;
      }
      vote = newVote;
      return true;
    } catch (IOException error) {
      errorHandler.accept(error);
      return false;
    }
  }

  @Override
  public boolean setTerm(long term) {
    return setTermAndVotedFor(term, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId candidate) {
    return setTermAndVotedFor(getTerm(), candidate);
  }

  @Override
  public long getTerm() {
    return vote.term();
  }

  @Override
  public PeerId getVotedFor() {
    String name = vote.candidateName();
    return name == null ? PeerId.emptyPeer() : PeerIds.toPeerId(ReplicaId.parse(name));
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}
}
