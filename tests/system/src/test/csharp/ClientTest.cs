using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Diagnostics;
using System.IO;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Leasehold;

/// <summary>Run by ClientsClusterTest. The argument is a token of visitor/ann. Kills the first worker.</summary>
internal static class ClientTest
{
    private const string Player = "visitor/ann";
    private static readonly string[] Urls = Environment.GetEnvironmentVariable("LEASEHOLD_URL").Split(',');

    private static readonly string AdminToken =
        File.ReadAllText(Environment.GetEnvironmentVariable("LEASEHOLD_TOKEN_FILE")).Trim();

    private static void Main(string[] args) => MainThreadContext.RunUntilComplete(async () =>
    {
        await PreservesDoubles();
        await UsesTokenThatArrivesAfterItsConnectionHasClosed();
        await LeavesSilentWorkerWhileSendingCalls();
        await ReportsTypedErrors();
        await RefusesUnpairedSurrogatesInIds();
        ConvertsKeysThatResembleMetadata();
        RefusesToConvertFractionToInteger();
        await ReplacesRefusedToken();
        await ReadsServerTimeAgainAfterSleep();
        await PreservesValuesAndReportsRevocation(args[0]);
        await HidesWorkerPause();
        await HidesWorkerKillAndKeepsSession(args[0]);
    });

    /// <summary>Mono formats the first value inexactly, and parses the second inexactly.</summary>
    private static async Task PreservesDoubles()
    {
        using (var client = new LeaseholdClient(Urls, AdminToken))
        {
            // A query does not create its object.
            await client.CallAsync("visitor/cs-doubles", "emitAndRevoke");
            var random = new Random(1);
            double[] values = new[] { 4633453844206807944, 4630644972081881273 }.Select(BitConverter.Int64BitsToDouble)
                .Concat(new[] { double.Epsilon, double.MinValue, 1e23, 0.1, 0 })
                .Concat(Enumerable.Range(0, 10000).Select(_ => (random.NextDouble() - 0.5) * Math.Pow(10, random.Next(-320, 308))))
                .ToArray();
            double[] echoes = (await client.CallAsync("visitor/cs-doubles", "echo", values)).ConvertTo<double[]>();
            for (int index = 0; index < values.Length; index++) AssertEqual(values[index], echoes[index]);
            for (int count = 0; count < 10000; count++)
            {
                string literal = $"{random.Next(-99999999, 99999999)}.{random.Next(9999999)}";
                // An exponent selects the general algorithm.
                AssertEqual(DoubleParser.ParseLiteral(literal + "e0"), DoubleParser.ParseLiteral(literal));
            }
        }
    }

    private static async Task UsesTokenThatArrivesAfterItsConnectionHasClosed()
    {
        var tokens = new List<TaskCompletionSource<string>>();
        Func<Task<string>> getToken = () =>
        {
            tokens.Add(new TaskCompletionSource<string>());
            return tokens.Last().Task;
        };
        using (var proxy = new TcpProxy(Urls[0]))
        using (var client = new LeaseholdClient(proxy.Urls, getToken, new ClientOptions { PingInterval = TimeSpan.FromSeconds(5) }))
        {
            await WaitUntil(() => tokens.Count > 0);
            proxy.CloseConnections();
            await WaitUntil(() => tokens.Count > 1);
            tokens[0].SetResult(AdminToken);
            await AssertResult(1, client.CallAsync("counter/cs-late-token", "add"));
        }
    }

    private static async Task LeavesSilentWorkerWhileSendingCalls()
    {
        using (var proxy = new TcpProxy(Urls[0]))
        using (var client = new LeaseholdClient(proxy.Urls, AdminToken))
        {
            await client.CallAsync("counter/cs-busy", "add");
            proxy.SilenceConnections();
            var calls = new List<Task<CallResult>> { client.CallAsync("counter/cs-busy", "add") };
            // These bytes arrive faster than the slowest upload for which the client allows.
            while (!calls[0].IsCompleted)
            {
                calls.Add(client.CallAsync("counter/cs-busy", "getCount", new string('x', 4000)));
                await Task.Delay(20);
            }
            await AssertResult(2, calls[0]);
        }
    }

    private static async Task ReportsTypedErrors()
    {
        using (var client = new LeaseholdClient(Urls, AdminToken))
        {
            var refusal = (RefusedException)await AssertFails(ErrorCodes.Refused, client.CallAsync("counter/cs", "decline"));
            AssertEqual("too_far", refusal.Reason);
            AssertEqual(9, (int)refusal.Details["distance"]);
            await AssertFails(ErrorCodes.ScriptError, client.CallAsync("counter/cs", "fail", new { text = "broken" }));
            await AssertFails(ErrorCodes.TooLarge, client.CallAsync("counter/cs", "add", new string('x', 5000000)));
            await AssertFails(ErrorCodes.InvalidRequest, client.CallAsync("counter/cs", "add", new { x = float.NaN }));
            await AssertFails(ErrorCodes.InvalidRequest, client.CallAsync("counter/cs", "add", "\ud800"));
            await AssertFails(ErrorCodes.InvalidRequest, client.CallAsync("counter/cs", "add", 9007199254740993m));
            await AssertFails(ErrorCodes.InvalidRequest, client.CallAsync("counter/cs", "add", new[] { 9007199254740993.00m }));
            await AssertFails(ErrorCodes.InvalidRequest, client.CallAsync("counter/cs", "add", ulong.MaxValue));
            await AssertFails(ErrorCodes.InvalidRequest, client.CallAsync("counter/cs", "add", 76561197960287900L));
            await AssertFails(ErrorCodes.NotFound, client.SubscribeAsync("dragon/1", RecordEvents(new ConcurrentQueue<string>())));
        }
        var neverAuthenticated = new LeaseholdClient(Urls, () => new TaskCompletionSource<string>().Task);
        Task unsentCall = neverAuthenticated.CallAsync("counter/cs", "add");
        neverAuthenticated.Dispose();
        await AssertFails(ErrorCodes.Unavailable, unsentCall);
    }

    private static async Task RefusesUnpairedSurrogatesInIds()
    {
        using (var client = new LeaseholdClient(Urls, AdminToken))
        {
            var options = new CallOptions { CallId = "a\ud83d" };
            await AssertFails(ErrorCodes.InvalidRequest, client.CallAsync("counter/cs", "add", null, options));
            await AssertFails(ErrorCodes.InvalidRequest, client.CallAsync("counter/\ud83d", "add"));
            await AssertFails(
                ErrorCodes.InvalidRequest,
                client.SubscribeAsync("counter/\ud83d", RecordEvents(new ConcurrentQueue<string>())));
        }
    }

    private static void ConvertsKeysThatResembleMetadata()
    {
        foreach (string key in new[] { "$id", "$type", "$ref" })
        {
            var result = new CallResult(new Newtonsoft.Json.Linq.JObject { [key] = "a", ["ann"] = "b" }, 1);
            AssertEqual(2, result.ConvertTo<Dictionary<string, string>>().Count);
        }
    }

    private sealed class Receipt
    {
        public long? Gold { get; set; }
    }

    private static void RefusesToConvertFractionToInteger()
    {
        AssertConvertsOnlyIntegers<int>("X", value => value);
        AssertConvertsOnlyIntegers<DayOfWeek>("X", value => (long)value);
        AssertConvertsOnlyIntegers<short[]>("[X]", values => values[0]);
        AssertConvertsOnlyIntegers<Receipt>("{\"gold\": X}", receipt => receipt.Gold.Value);
        AssertConvertsOnlyIntegers<Dictionary<string, int>>("{\"gold\": X}", balances => balances["gold"]);
        AssertEqual(2.5, ParseResult("[2.5]").ConvertTo<double[]>()[0]);
        AssertEqual(null, ParseResult("{\"gold\": null}").ConvertTo<Receipt>().Gold);
    }

    /// <summary>Replaces the <c>X</c> in <paramref name="template"/> with numbers.</summary>
    private static void AssertConvertsOnlyIntegers<T>(string template, Func<T, long> getNumber)
    {
        AssertEqual(2, getNumber(ParseResult(template.Replace("X", "2")).ConvertTo<T>()));
        AssertEqual(2, getNumber(ParseResult(template.Replace("X", "2.0")).ConvertTo<T>()));
        try
        {
            ParseResult(template.Replace("X", "2.5")).ConvertTo<T>();
        }
        catch (Newtonsoft.Json.JsonSerializationException)
        {
            return;
        }
        throw new Exception($"2.5 was converted to an integer of {typeof(T)}");
    }

    private static CallResult ParseResult(string json) => new CallResult(Newtonsoft.Json.Linq.JToken.Parse(json), 1);

    private static async Task ReplacesRefusedToken()
    {
        int tokenCount = 0;
        Thread tokenThread = null;
        Func<Task<string>> getToken = () =>
        {
            tokenThread = Thread.CurrentThread;
            return Task.FromResult(++tokenCount == 1 ? "wrong" : AdminToken);
        };
        using (var client = new LeaseholdClient(Urls, "wrong"))
        {
            await AssertFails(ErrorCodes.Unauthenticated, client.CallAsync("counter/cs-token", "add"));
        }
        using (var client = new LeaseholdClient(Urls, getToken))
        {
            await AssertResult(1, client.CallAsync("counter/cs-token", "add"));
            AssertEqual(Thread.CurrentThread, tokenThread);
        }
    }

    private static async Task ReadsServerTimeAgainAfterSleep()
    {
        int connectionCount = 0;
        long sleptMs = 0;
        Func<Task<string>> getToken = () =>
        {
            connectionCount++;
            return Task.FromResult(AdminToken);
        };
        var options = new ClientOptions { GetWallTimeMs = () => DateTimeOffset.UtcNow.ToUnixTimeMilliseconds() + sleptMs };
        using (var client = new LeaseholdClient(Urls, getToken, options))
        {
            await AssertResult(1, client.CallAsync("counter/cs-sleep", "add"));
            int earlierCount = connectionCount;
            sleptMs = 900000;
            await AssertResult(2, client.CallAsync("counter/cs-sleep", "add"));
            AssertEqual(true, connectionCount > earlierCount);
        }
    }

    private static async Task PreservesValuesAndReportsRevocation(string playerToken)
    {
        using (var client = new LeaseholdClient(Urls, playerToken, new ClientOptions { CallbackContext = null }))
        {
            string longText = string.Concat(Enumerable.Repeat("\u00e9\U0001F5E1\"", 5000));
            foreach (string text in new[] { "2020-01-02T03:04:05.000+09:00", longText })
            {
                await AssertResult(text, client.CallAsync(Player, "echo", text));
            }
            await AssertResult(1L << 53, client.CallAsync(Player, "echo", 9007199254740992.0m));
            await AssertResult(-1.25m, client.CallAsync(Player, "echo", -1.25m));
            string json = @"{""\ud800"":""a\""\\\b\n\udc00\ud800"",""\ud801"":""\\ud800\ufffd"","""":""""}";
            var members = (await client.CallAsync(Player, "parseJson", json)).ConvertTo<Dictionary<string, string>>();
            AssertEqual(3, members.Count);
            AssertEqual("a\"\\\b\n\udc00\ud800", members["\ud800"]);
            AssertEqual("\\ud800\ufffd", members["\ud801"]);
            var events = new ConcurrentQueue<string>();
            await client.SubscribeAsync(Player, RecordEvents(events));
            await client.CallAsync(Player, "emitAndRevoke");
            await WaitUntil(() => events.Count >= 2);
            AssertEqual("2 visible ,forbidden revoked", string.Join(",", events));
        }
    }

    private static async Task HidesWorkerPause()
    {
        using (var pinned = new LeaseholdClient(Urls.Take(1), AdminToken))
        {
            await pinned.CallAsync("counter/cs-pinned", "add");
            Task timedOutCall = null;
            Task missingMethodCall = null;
            try
            {
                await CountAcrossFault("pause", new ClientOptions(), () =>
                {
                    PauseFirstWorker();
                    var options = new CallOptions { Timeout = TimeSpan.FromMilliseconds(200) };
                    timedOutCall = pinned.CallAsync("counter/cs-pinned", "add", null, options);
                    missingMethodCall = pinned.CallAsync("counter/cs-pinned", "missing", null, options);
                });
            }
            finally
            {
                SignalFirstWorker("CONT");
            }
            LeaseholdException error = await AssertFails(ErrorCodes.OutcomeUnknown, timedOutCall);
            await AssertResult(2, pinned.CallAsync("counter/cs-pinned", "add", null, new CallOptions { CallId = error.CallId }));
            await AssertResult(2, pinned.CallAsync("counter/cs-pinned", "getCount"));
            error = await AssertFails(ErrorCodes.OutcomeUnknown, missingMethodCall);
            var repetition = new CallOptions { CallId = error.CallId };
            await AssertFails(ErrorCodes.OutcomeUnknown, pinned.CallAsync("counter/cs-pinned", "missing", null, repetition));
            using (var other = new LeaseholdClient(Urls, AdminToken))
            {
                error = await AssertFails(ErrorCodes.NotFound, other.CallAsync("counter/cs-pinned", "missing", null, repetition));
                AssertEqual(false, error.IsFinal);
                error = await AssertFails(ErrorCodes.NotFound, other.CallAsync("counter/cs-pinned", "missing"));
                AssertEqual(true, error.IsFinal);
            }
        }
    }

    private static async Task HidesWorkerKillAndKeepsSession(string playerToken)
    {
        // With this interval, only the kill moves a client.
        TimeSpan pingInterval = TimeSpan.FromSeconds(5);
        var connectedUrls = new List<string>();
        var options = new ClientOptions { PingInterval = pingInterval, OnConnected = connectedUrls.Add };
        using (var player = new LeaseholdClient(Urls, playerToken, options))
        {
            // The first session was that of the previous player client.
            await AssertResult(2, player.CallAsync(Player, "getConnectCount"));
            await CountAcrossFault("kill", new ClientOptions { PingInterval = pingInterval }, () => SignalFirstWorker("KILL"));
            await AssertResult(2, player.CallAsync(Player, "getConnectCount"));
            AssertEqual(string.Join(",", Urls.Take(2)), string.Join(",", connectedUrls.Take(2)));
        }
    }

    /// <summary>Increments 16 counters concurrently, and calls <paramref name="injectFault"/> halfway.</summary>
    private static async Task CountAcrossFault(string keyPrefix, ClientOptions options, Action injectFault)
    {
        const int FinalCount = 20;
        string expectedEvents = string.Join(",", Enumerable.Range(1, FinalCount).Select(count => $"{count} added {count}"));
        Thread mainThread = Thread.CurrentThread;
        int replyCount = 0;
        using (var client = new LeaseholdClient(Urls, AdminToken, options))
        {
            await Task.WhenAll(Enumerable.Range(0, 16).Select(async index =>
            {
                string objectId = $"counter/cs-{keyPrefix}-{index}";
                var events = new ConcurrentQueue<string>();
                SubscribeOptions listeners = RecordEvents(events);
                listeners.OnEvent += _ =>
                {
                    if (Thread.CurrentThread != mainThread) events.Enqueue("not on the main thread");
                };
                using (await client.SubscribeAsync(objectId, listeners))
                {
                    for (int count = 1; count <= FinalCount; count++)
                    {
                        await AssertResult(count, client.CallAsync(objectId, "add"));
                        if (++replyCount == 150) injectFault();
                    }
                    await WaitUntil(() => events.Count >= FinalCount);
                }
                AssertEqual(expectedEvents, string.Join(",", events));
            }));
        }
    }

    private static SubscribeOptions RecordEvents(ConcurrentQueue<string> events) => new SubscribeOptions
    {
        OnEvent = received => events.Enqueue($"{received.EventId} {received.Name} {(int?)received.Data}"),
        OnGap = (firstEventId, lastEventId) => events.Enqueue($"gap {firstEventId} {lastEventId}"),
        OnError = error => events.Enqueue($"{error.Code} {error.Reason}"),
    };

    /// <summary>Waits for every thread to stop, because one can still answer after <c>kill</c> has returned.</summary>
    private static void PauseFirstWorker()
    {
        SignalFirstWorker("STOP");
        string taskDirectory = $"/proc/{Environment.GetEnvironmentVariable("FIRST_WORKER_PID")}/task";
        AssertEqual(true, SpinWait.SpinUntil(() => Directory.GetDirectories(taskDirectory).All(IsThreadStopped), 30000));
    }

    private static bool IsThreadStopped(string threadDirectory)
    {
        try
        {
            return File.ReadAllText(Path.Combine(threadDirectory, "status")).Contains("State:\tT");
        }
        catch (IOException)
        {
            // The thread has exited.
            return true;
        }
    }

    private static void SignalFirstWorker(string signal)
    {
        int processId = int.Parse(Environment.GetEnvironmentVariable("FIRST_WORKER_PID"));
        using (Process process = Process.Start("/bin/sh", $"-c \"kill -{signal} {processId}\""))
        {
            process.WaitForExit();
            AssertEqual(0, process.ExitCode);
        }
    }

    internal static async Task WaitUntil(Func<bool> condition)
    {
        for (int attempt = 0; !condition(); attempt++)
        {
            if (attempt == 3000) throw new TimeoutException("the condition is still false after 30 s");
            await Task.Delay(10);
        }
    }

    internal static async Task<LeaseholdException> AssertFails(string expectedCode, Task task)
    {
        try
        {
            await task;
        }
        catch (LeaseholdException error) when (error.Code == expectedCode)
        {
            return error;
        }
        throw new Exception($"expected {expectedCode}, but the request succeeded");
    }

    private static async Task AssertResult<T>(T expected, Task<CallResult> call)
    {
        CallResult actual = await call;
        AssertEqual(expected, actual.ConvertTo<T>());
    }

    internal static void AssertEqual<T>(T expected, T actual)
    {
        if (!Equals(expected, actual)) throw new Exception($"expected {expected}, but got {actual}");
    }
}
