using System;
using System.Diagnostics;
using System.IO;
using System.Linq;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Leasehold;
using Newtonsoft.Json;
using Newtonsoft.Json.Linq;

/// <summary>Runs the commands of <c>bench width</c> through the C# client. ProcessFeatureClient has the protocol.</summary>
internal static class Driver
{
    private static readonly TimeSpan Timeout = TimeSpan.FromSeconds(30);
    private static readonly string Caller = Environment.GetEnvironmentVariable("BENCH_CALLER");
    private static readonly LeaseholdClient Client = new LeaseholdClient(
        new[] { Environment.GetEnvironmentVariable("BENCH_URL") }, Environment.GetEnvironmentVariable("BENCH_TOKEN"));

    private static readonly SemaphoreSlim Matches = new SemaphoreSlim(0);
    private static volatile JToken observedValue;
    private static volatile JObject condition;
    private static IDisposable observation;

    private static void Main()
    {
        var encoding = new UTF8Encoding(false);
        var input = new StreamReader(Console.OpenStandardInput(), encoding, false, 1 << 16);
        var output = new StreamWriter(Console.OpenStandardOutput(), encoding, 1 << 16);
        for (string line; (line = input.ReadLine()) != null;)
        {
            JObject command = JObject.Parse(line);
            var response = new JObject();
            Stopwatch stopwatch = Stopwatch.StartNew();
            try
            {
                JToken result = RunCommand(command);
                response["nanos"] = stopwatch.Elapsed.Ticks * 100;
                response["result"] = result;
            }
            catch (Exception error)
            {
                response["error"] = error.GetBaseException().Message;
            }
            output.WriteLine(response.ToString(Formatting.None));
            output.Flush();
        }
        Client.Dispose();
    }

    private static JToken RunCommand(JObject command)
    {
        string objectId = (string)command["object"];
        switch ((string)command["op"])
        {
            case "callAll":
                return new JArray(Task.WhenAll(command["requests"].Select(MakeCall)).Result.Select(reply => reply.Result));
            case "watch":
                condition = command;
                var watchOptions = new WatchOptions { Caller = Caller, OnChange = (watch, patch) => SetValue(watch.Value) };
                observation = Client.WatchAsync(objectId, (string)command["view"], null, watchOptions).Result;
                return WaitForMatch(command);
            case "subscribe":
                var subscribeOptions = new SubscribeOptions { OnEvent = AddEvent, OnGap = (from, to) => { } };
                observation = Client.SubscribeAsync(objectId, subscribeOptions).Result;
                return null;
            case "changeAndWait":
                condition = command;
                JToken request = command["request"];
                if ((bool)request["isSignal"]) Client.Signal((string)request["object"], (string)request["name"], request["args"], Caller);
                else MakeCall(request).Wait();
                return WaitForMatch(command);
            case "getObservedValue":
                return observedValue;
            case "stopObserving":
                observation?.Dispose();
                observation = null;
                observedValue = null;
                return null;
            default:
                throw new ArgumentException($"unknown op {command["op"]}");
        }
    }

    private static Task<CallResult> MakeCall(JToken request) =>
        Client.CallAsync((string)request["object"], (string)request["name"], request["args"]);

    private static void AddEvent(ObjectEvent received)
    {
        if ((long)received.Data["count"] == ((long?)observedValue?["count"] ?? 0) + 1) SetValue(received.Data);
    }

    /// <summary>Checks the condition in the listener, because patches change the value in place.</summary>
    private static void SetValue(JToken value)
    {
        observedValue = value;
        JObject current = condition;
        if (current == null) return;
        foreach (string key in ((string)current["pointer"]).Split('/').Skip(1))
        {
            value = value is JArray ? value[int.Parse(key)] : value?[key.Replace("~1", "/")];
        }
        if ((long?)value != (long)current["expected"]) return;
        condition = null;
        Matches.Release();
    }

    private static JToken WaitForMatch(JObject command)
    {
        if (!Matches.Wait(Timeout)) throw new TimeoutException($"{command["pointer"]} did not become {command["expected"]}");
        return null;
    }
}
