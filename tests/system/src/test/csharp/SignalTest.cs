using System;
using System.Collections.Generic;
using System.IO;
using Leasehold;
using Newtonsoft.Json;

/// <summary>Run by ViewsClusterTest.</summary>
internal static class SignalTest
{
    private const string Player = "a/~é";

    private static void Main() => MainThreadContext.RunUntilComplete(async () =>
    {
        string url = Environment.GetEnvironmentVariable("LEASEHOLD_URL").Split(',')[0];
        string token = File.ReadAllText(Environment.GetEnvironmentVariable("LEASEHOLD_TOKEN_FILE")).Trim();
        var refusals = new Queue<string>();
        using (var proxy = new TcpProxy(url))
        using (var client = new LeaseholdClient(proxy.Urls, token, new ClientOptions { OnSignalError = error => refusals.Enqueue(error.Code) }))
        {
            for (int index = 0; index < 3; index++) await client.CallAsync($"zone/cs-{index}", "save");
            client.Signal("zone/cs-0", "jump");
            client.Signal("zone/cs-0", "move", new { x = 100 }, Player);
            client.Signal("zone/cs-1", "put", new { orc = new { hp = 2, position = new { x = 250, z = -0.25 } } });
            Watch nearby = await client.WatchAsync("zone/cs-0", "nearby", null, new WatchOptions { Caller = Player });
            await ClientTest.WaitUntil(() => nearby.Value[Player] != null);
            ClientTest.AssertEqual(null, nearby.Value["orc"]);

            client.Signal(nearby.ObjectId, "move", new { x = 210 }, Player);
            await ClientTest.WaitUntil(() => nearby.ObjectId == "zone/cs-1" && nearby.Value["orc"] != null);
            ClientTest.AssertEqual(
                "{'hp':2,'position':{'x':250.0,'y':0.0,'z':-0.25,'heading':0.0}}",
                nearby.Value["orc"].ToString(Formatting.None).Replace('"', '\''));

            proxy.CloseConnections();
            await client.CallAsync("zone/cs-1", "save");
            client.Signal(nearby.ObjectId, "move", new { x = 399.5 }, Player);
            await ClientTest.WaitUntil(() => nearby.Value["orc"] == null);
            ClientTest.AssertEqual(399.5, (double)nearby.Value[Player]["position"]["x"]);
            ClientTest.AssertEqual(ErrorCodes.NotFound, refusals.Dequeue());
        }
    });
}
