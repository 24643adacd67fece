import { execFileSync } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';

// The running devnet that .ci/with-devnet names in DEVNET_DIRECTORY.
const { routers } = JSON.parse(readFileSync(join(process.env.DEVNET_DIRECTORY, 'devnet.json'), 'utf8'));

export const floodfills = routers.filter((candidate) => candidate.floodfill);
export const router = floodfills[0];
export const apiToken = readFileSync(join(router.data_dir, 'api.token'), 'utf8').trim();

/** Looks up `target` through the router under test, and returns the result's status. */
export async function lookUpStatus(target) {
  const headers = { Authorization: `Bearer ${apiToken}` };
  const response = await fetch(new URL(`/v1/records/${target}`, router.api), { headers });
  return (await response.json()).status;
}

/** Registers a new service with the router under test, and returns the result. */
export async function registerService(options) {
  const keyFile = join(process.env.DEVNET_DIRECTORY, 'console-service.key');
  execFileSync('./netdb', ['keygen', '--out', keyFile]);
  const response = await fetch(new URL('/v1/services', router.api), {
    method: 'POST',
    headers: { Authorization: `Bearer ${apiToken}`, 'Content-Type': 'application/json' },
    body: JSON.stringify({ key: readFileSync(keyFile, 'utf8'), entry_points: [], options }),
  });
  return response.json();
}

export async function fetchText(path) {
  return (await fetch(new URL(path, router.api))).text();
}
