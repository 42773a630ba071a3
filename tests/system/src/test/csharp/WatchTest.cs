using System;
using System.Collections.Generic;
using System.IO;
using System.Threading.Tasks;
using Leasehold;
using Newtonsoft.Json;

/// <summary>Run by ViewsClusterTest.</summary>
internal static class WatchTest
{
    private const string Guild = "guild/cs";
    private const string Member = "a/~b";

    private static void Main() => MainThreadContext.RunUntilComplete(async () =>
    {
        string url = Environment.GetEnvironmentVariable("LEASEHOLD_URL").Split(',')[0];
        string token = File.ReadAllText(Environment.GetEnvironmentVariable("LEASEHOLD_TOKEN_FILE")).Trim();
        var received = new Queue<string>();
        var options = new WatchOptions
        {
            Caller = Member,
            OnChange = (watch, patch) =>
                received.Enqueue($"{patch?.Count ?? 0} {watch.Value.ToString(Formatting.None).Replace('"', '\'')}"),
            OnError = error => received.Enqueue(((RefusedException)error).Reason),
        };
        Func<string, Task> expectUpdate = async expected =>
        {
            await ClientTest.WaitUntil(() => received.Count > 0);
            ClientTest.AssertEqual(expected, received.Dequeue());
        };
        using (var proxy = new TcpProxy(url))
        using (var client = new LeaseholdClient(proxy.Urls, token))
        {
            await ClientTest.AssertFails(ErrorCodes.NotFound, client.WatchAsync(Guild, "notes"));
            await client.CallAsync(Guild, "join", Member);
            using (Watch lastNote = await client.WatchAsync(Guild, "lastNote", null, options))
            {
                await expectUpdate("0 null");
                await client.CallAsync(Guild, "post", new { text = "a" });
                await expectUpdate("1 'a'");
                ClientTest.AssertEqual("a", lastNote.ConvertTo<string>());
            }
            await client.CallAsync(Guild, "post", new { text = "b" });
            await client.CallAsync(Guild, "post", new { text = "c" });
            await client.WatchAsync(Guild, "notes", null, options);
            await expectUpdate("0 ['a','b','c']");
            await client.CallAsync(Guild, "post", new { text = "d" });
            await expectUpdate("2 ['b','c','d']");

            Watch roster = await client.WatchAsync(Guild, "roster", null, options);
            await expectUpdate("0 {'members':{'a/~b':{'score':0}}}");
            proxy.CloseConnections();
            await client.CallAsync(Guild, "post", new { text = "d" });
            await ClientTest.WaitUntil(() => received.Count > 0);
            ClientTest.AssertEqual("['c','d','d']", received.Dequeue().Substring(2));
            await client.WatchAsync(Guild, "lastNote");
            CallResult scored = await client.CallAsync(Guild, "score", Member);
            await expectUpdate("1 {'members':{'a/~b':{'score':1}}}");
            ClientTest.AssertEqual(scored.Version, roster.Version);
            await client.CallAsync(Guild, "leave", Member);
            await expectUpdate("not_member");
        }
    });
}
