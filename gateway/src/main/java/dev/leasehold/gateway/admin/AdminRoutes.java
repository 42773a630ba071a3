package dev.leasehold.gateway.admin;

import dev.leasehold.gateway.http.Routes;

/** The routes under {@code /v1/admin}, on which the operator commands and the console are built. */
public final class AdminRoutes {
  private AdminRoutes() {}

  public static void register(
      Routes routes, ClusterAccess cluster, Deployer deployer, ObjectCaller caller) {
    new StatusRoutes(cluster).register(routes);
    new ReleaseRoutes(cluster, deployer, caller).register(routes);
    new SettingsRoutes(cluster).register(routes);
    new ResizeRoutes(cluster).register(routes);
    new NodeRoutes(cluster).register(routes);
    new TraceRoutes(cluster).register(routes);
    new TokenRoutes(cluster).register(routes);
    new ObjectRoutes(cluster, caller).register(routes);
    new DeadLetterRoutes(cluster, caller).register(routes);
  }
}
