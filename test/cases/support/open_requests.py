# Usage: open_requests.py URL TOKEN METHOD REQUESTS_PER_PATH HOLD_SECONDS PATH...
# Opens 500 requests a second, each on its own connection, and prints the count of each status. With HOLD_SECONDS above 0, it keeps each response open that long.
import asyncio
import collections
import resource
import sys

url, token, method, request_count, hold_seconds, *paths = sys.argv[1:]

async def send_request(index: int, path: str) -> str:
    await asyncio.sleep(index / 500)
    try:
        reader, writer = await asyncio.open_connection("127.0.0.1", int(url.rsplit(":", 1)[1]))
        writer.write(f"{method} {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        status = (await asyncio.wait_for(reader.readline(), 60))[9:12].decode()
        await (asyncio.sleep(float(hold_seconds)) if float(hold_seconds) and status == "200" else reader.read())
        writer.close()
        return status or "closed"
    except OSError as error:
        return type(error).__name__

async def send_requests() -> None:
    print(dict(collections.Counter(await asyncio.gather(*(send_request(*item) for item in enumerate(paths * int(request_count)))))))

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
asyncio.run(send_requests())
