package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "inspect", description = "Print an object's state, custody and owner.")
public final class InspectCommand extends AdminCommand {
  @Parameters(paramLabel = "ID", description = "Object ID, as type/key.")
  private String objectId = "";

  @Override
  void execute(AdminClient client) throws IOException, InterruptedException {
    JsonNode object = client.inspect(objectId);
    output.print(object, object.toPrettyString());
  }
}
