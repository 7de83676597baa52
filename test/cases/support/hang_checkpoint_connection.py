"""Usage: hang_checkpoint_connection.py LISTEN_PORT DATABASE_PORT TRIGGER_FILE

A TCP proxy for PostgreSQL without TLS. While TRIGGER_FILE exists, the first connection that sends a checkpoint removes it,
and from then on has its data discarded. Every other connection is left alone.
"""
import asyncio
import pathlib
import sys

listen_port, database_port, trigger_path = int(sys.argv[1]), int(sys.argv[2]), pathlib.Path(sys.argv[3])


async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    is_hung = False
    try:
        while data := await reader.read(1 << 16):
            if b"UPDATE lodestone_checkpoint SET commit_count" in data and trigger_path.exists():
                trigger_path.unlink()
                is_hung = True
            if not is_hung:
                writer.write(data)
                await writer.drain()
    except ConnectionError:
        pass
    writer.close()


async def handle_connection(client_reader: asyncio.StreamReader, client_writer: asyncio.StreamWriter) -> None:
    server_reader, server_writer = await asyncio.open_connection("127.0.0.1", database_port)
    await asyncio.gather(forward_bytes(client_reader, server_writer), forward_bytes(server_reader, client_writer))


async def serve_connections() -> None:
    async with await asyncio.start_server(handle_connection, "127.0.0.1", listen_port) as server:
        await server.serve_forever()


asyncio.run(serve_connections())
