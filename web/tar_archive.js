const BLOCK_SIZE = 512;
const CHECKSUM_OFFSET = 148;

/**
 * Returns the ustar header of a regular file with mode 0600.
 * @param {File} file Its name is ASCII and shorter than 100 characters.
 */
function createHeader(file) {
  const header = new Uint8Array(BLOCK_SIZE);
  /** @type {(offset: number, text: string) => void} */
  const writeText = (offset, text) => header.set(new TextEncoder().encode(text), offset);
  /** @type {(value: number, size: number) => string} */
  const formatOctal = (value, size) => `${Math.floor(value).toString(8).padStart(size - 1, '0')}\0`;
  const [mode, ownerId] = [formatOctal(0o600, 8), formatOctal(0, 8)];
  writeText(0, file.name);
  writeText(100, mode + ownerId + ownerId + formatOctal(file.size, 12) + formatOctal(file.lastModified / 1000, 12));
  writeText(CHECKSUM_OFFSET, `${' '.repeat(8)}0`);  // The checksum counts as spaces. The type follows it.
  writeText(257, 'ustar\u000000');
  writeText(CHECKSUM_OFFSET, formatOctal(header.reduce((sum, byte) => sum + byte, 0), 7));
  return header;
}

/** @param {File[]} files */
export function createTarArchive(files) {
  const entries = files.flatMap((file) =>
    [createHeader(file), file, new Uint8Array((BLOCK_SIZE - file.size % BLOCK_SIZE) % BLOCK_SIZE)]);
  return new Blob([...entries, new Uint8Array(2 * BLOCK_SIZE)], {type: 'application/x-tar'});
}
