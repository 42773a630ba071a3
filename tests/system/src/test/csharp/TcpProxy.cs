using System;
using System.Collections.Concurrent;
using System.Net;
using System.Net.Sockets;
using System.Threading.Tasks;

/// <summary>Forwards connections to a worker. Its faults affect only those that are open.</summary>
internal sealed class TcpProxy : IDisposable
{
    private readonly TcpListener listener = new TcpListener(IPAddress.Loopback, 0);
    private readonly ConcurrentDictionary<TcpClient, bool> isForwarding = new ConcurrentDictionary<TcpClient, bool>();

    public TcpProxy(string targetUrl)
    {
        listener.Start();
        Task.Run(() => AcceptConnections(new Uri(targetUrl)));
    }

    public string[] Urls => new[] { $"http://{listener.LocalEndpoint}" };

    public void SilenceConnections()
    {
        foreach (TcpClient socket in isForwarding.Keys) isForwarding[socket] = false;
    }

    public void CloseConnections()
    {
        foreach (TcpClient socket in isForwarding.Keys) socket.Close();
    }

    public void Dispose()
    {
        listener.Stop();
        CloseConnections();
    }

    private async Task AcceptConnections(Uri target)
    {
        while (true)
        {
            TcpClient client = await listener.AcceptTcpClientAsync();
            var worker = new TcpClient(target.Host, target.Port);
            isForwarding[client] = isForwarding[worker] = true;
            StartForwarding(client, worker);
            StartForwarding(worker, client);
        }
    }

    private void StartForwarding(TcpClient source, TcpClient destination) => Task.Run(async () =>
    {
        var buffer = new byte[8192];
        for (int count; (count = await source.GetStream().ReadAsync(buffer, 0, buffer.Length)) > 0;)
        {
            if (isForwarding[source]) await destination.GetStream().WriteAsync(buffer, 0, count);
        }
    });
}
