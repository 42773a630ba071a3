package dev.leasehold.admin.archive;

import dev.leasehold.admin.data.DataRoute;
import dev.leasehold.protocol.shard.ObjectImage;
import java.io.IOException;
import java.util.List;

/** The running world in which objects are restored. */
public interface LiveObjects {
  /** Returns an image of each ID, in any order. They are not of one cut. */
  List<ObjectImage> readImages(List<String> objectIds) throws IOException, InterruptedException;

  /** Throws unless the objects could run under the active release. */
  void checkRestoration(DataRoute.RestorationSummary summary)
      throws IOException, InterruptedException;

  /** Returns the exchange's result as JSON. A repeated call has no further effect. */
  String restoreObjects(DataRoute.RestorationCall call) throws IOException, InterruptedException;
}
