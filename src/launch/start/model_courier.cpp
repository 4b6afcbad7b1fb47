#include "launch/start/model_courier.hpp"

#include <algorithm>
#include <array>

#include "launch/folder/model_copy.hpp"

namespace spikemux::launch {
namespace {

constexpr std::uint8_t question_message = 1;
constexpr std::uint8_t piece_message = 2;
constexpr std::size_t piece_bytes = 1 << 20;

}  // namespace

void ModelCourier::on_message(Rank from, ByteView message) try {
  ByteReader reader(message);
  const auto kind = reader.get<std::uint8_t>();
  if (kind == question_message) give_piece(from, reader.rest());
  if (kind == piece_message && std::ranges::equal(reader.raw(question_.size()), question_)) {
    piece_.emplace(reader.rest().begin(), reader.rest().end());
  }
} catch (const Error&) {
  return;  // Whoever waits for an answer turns to another member.
}

void ModelCourier::ask_for_piece(Rank source, const std::string& name, std::uint64_t offset) {
  question_.clear();
  ByteWriter writer(question_);
  writer.array(name);
  writer.put(offset);
  writer.put(source);  // a late answer of another source is then not taken for this one's
  piece_.reset();
  transport_.send(source, std::array<ByteView, 2>{bytes_of(question_message), question_});
}

void ModelCourier::give_piece(Rank to, ByteView question) {
  ByteReader reader(question);
  const std::string name = reader.text();
  if (std::ranges::find(files_, name, &StoredFile::name) == files_.end()) return;
  const auto file = make_system_disk()->open(model_folder(folder_) / name);
  Bytes piece(piece_bytes);
  piece.resize(file ? file->read(reader.get<std::uint64_t>(), piece) : 0);
  transport_.send(to, std::array<ByteView, 3>{bytes_of(piece_message), question, piece});
}

}  // namespace spikemux::launch
