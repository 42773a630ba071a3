using System.Collections.Generic;
using System.IO;
using System.Text;
using Newtonsoft.Json.Linq;

namespace Leasehold
{
    /// <summary>Turns the binary updates of one watch of a spatial view into a snapshot and JSON Patches.</summary>
    internal sealed class EntityDecoder
    {
        // The flags of an operation. The lower bits are those of the coordinates.
        private const int Properties = 16;
        private const int Added = 32;
        private const int Removed = 64;
        private const int FlagBits = 7;
        private const double Scale = 100;
        private static readonly string[] CoordinateNames = { "x", "y", "z", "heading" };

        private sealed class Entity
        {
            public readonly long[] Coordinates = new long[CoordinateNames.Length];
            public string Path;
        }

        private readonly Dictionary<long, Entity> entitiesBySlot = new Dictionary<long, Entity>();
        private bool hasSnapshot;

        /// <summary>
        /// Returns the members <c>version</c>, and <c>value</c> or <c>patch</c>, as in a text update. <c>zoneId</c> is
        /// added when the watch has followed its entity to another zone.
        /// </summary>
        public JObject DecodeUpdate(byte[] changes)
        {
            var input = new BinaryReader(new MemoryStream(changes));
            var update = new JObject { ["version"] = ReadInteger(input) };
            var patch = new JArray();
            var snapshot = new JObject();
            while (input.BaseStream.Position < changes.Length)
            {
                long header = ReadInteger(input);
                int flags = (int)(header & ((1 << FlagBits) - 1));
                if (flags == (Added | Removed)) update["zoneId"] = ReadText(input);
                else if (hasSnapshot) patch.Add(ReadOperation(input, header >> FlagBits, flags));
                else snapshot[AddEntity(input, header >> FlagBits)] = ReadValue(input, entitiesBySlot[header >> FlagBits], flags);
            }
            if (hasSnapshot) update["patch"] = patch;
            else update["value"] = snapshot;
            hasSnapshot = true;
            return update;
        }

        /// <summary>Returns the ID of the entity that enters <paramref name="slot"/>.</summary>
        private string AddEntity(BinaryReader input, long slot)
        {
            string id = ReadText(input);
            entitiesBySlot[slot] = new Entity { Path = "/" + id.Replace("~", "~0").Replace("/", "~1") };
            return id;
        }

        private JObject ReadOperation(BinaryReader input, long slot, int flags)
        {
            bool isAdded = (flags & Added) != 0;
            if (isAdded) AddEntity(input, slot);
            Entity entity = entitiesBySlot[slot];
            if ((flags & Removed) != 0) return new JObject { ["op"] = "remove", ["path"] = entity.Path };
            return new JObject
            {
                ["op"] = isAdded ? "add" : "replace",
                ["path"] = (flags & Properties) == 0 ? entity.Path + "/position" : entity.Path,
                ["value"] = ReadValue(input, entity, flags),
            };
        }

        /// <summary>Returns the whole entity if <paramref name="flags"/> announce its properties, and otherwise its position.</summary>
        private static JObject ReadValue(BinaryReader input, Entity entity, int flags)
        {
            var position = new JObject();
            for (int axis = 0; axis < CoordinateNames.Length; axis++)
            {
                long zigzag = (flags & (1 << axis)) != 0 ? ReadInteger(input) : 0;
                entity.Coordinates[axis] += (zigzag >> 1) ^ -(zigzag & 1);
                position[CoordinateNames[axis]] = entity.Coordinates[axis] / Scale;
            }
            if ((flags & Properties) == 0) return position;
            JObject value = JObject.Load(new MessageReader(ReadText(input)));
            value["position"] = position;
            return value;
        }

        /// <summary>Reads an unsigned LEB128 integer.</summary>
        private static long ReadInteger(BinaryReader input)
        {
            long value = 0;
            for (int shift = 0; ; shift += 7)
            {
                byte next = input.ReadByte();
                value |= (next & 0x7FL) << shift;
                if (next < 0x80) return value;
            }
        }

        private static string ReadText(BinaryReader input) => Encoding.UTF8.GetString(input.ReadBytes((int)ReadInteger(input)));
    }
}
