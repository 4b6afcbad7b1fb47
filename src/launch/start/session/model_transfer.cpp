#include "launch/start/session/model_transfer.hpp"

#include <algorithm>
#include <array>

#include "launch/folder/files/model_copy.hpp"

namespace spikemux::launch {
namespace {

constexpr std::uint8_t request_message = 1;
constexpr std::uint8_t chunk_message = 2;

}  // namespace

void ModelTransfer::on_message(Rank from, ByteView message) try {
  ByteReader reader(message);
  const auto kind = reader.get<std::uint8_t>();
  if (kind == request_message) give_chunk(from, reader.rest());
  if (kind == chunk_message && std::ranges::equal(reader.raw(request_.size()), request_)) {
    chunk_.emplace(reader.rest().begin(), reader.rest().end());
  }
} catch (const Error&) {
  return;  // Whoever waits for an answer turns to another member.
}

void ModelTransfer::ask_for_chunk(Rank source, const std::string& name, std::uint64_t offset,
                                  std::size_t size) {
  request_.clear();
  ByteWriter writer(request_);
  writer.array(name);
  writer.put(offset);
  writer.varint(size);
  writer.put(source);  // a late answer of another source is then not taken for this one's
  chunk_.reset();
  transport_.send(source, std::array<ByteView, 2>{bytes_of(request_message), request_});
}

void ModelTransfer::give_chunk(Rank to, ByteView request) {
  ByteReader reader(request);
  const std::string name = reader.text();
  if (std::ranges::find(files_, name, &StoredFile::name) == files_.end()) return;
  const auto file = make_system_disk()->open(model_folder(folder_) / name);
  const auto offset = reader.get<std::uint64_t>();
  Bytes chunk(std::min<std::uint64_t>(reader.varint(), longest_chunk));
  chunk.resize(file ? file->read(offset, chunk) : 0);
  transport_.send(to, std::array<ByteView, 3>{bytes_of(chunk_message), request, chunk});
}

}  // namespace spikemux::launch
