#include "simulator/model/edge_rows.hpp"

#include <fmt/format.h>

#include <array>
#include <cstring>
#include <utility>

#include "base/reading.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::sim {
namespace {

using Magic = std::array<char, 8>;
constexpr Magic magic = {'\0', 'S', 'P', 'X', 'R', 'O', 'W', 'S'};
constexpr std::uint64_t most_rows_in_a_block = 4096;

struct TableHead {
  Magic begins = magic;
  std::uint32_t version = 1;
  std::uint32_t further_columns = 0;  ///< A bit for each. None is defined.

  bool operator==(const TableHead&) const = default;
};

static_assert(sizeof(TableHead) == 16 && sizeof(EdgeRow) == 24);

FileReader open_rows(const Path& file) {
  return FileReader::open_given(file, file.string() + ": cannot be read");
}

class TableReader {
 public:
  TableReader(const Path& file, std::optional<ByteRange> part)
      : file_(file), reader_(open_rows(file)), rest_(part.value_or(ByteRange{0, reader_.size()})) {
    reader_.seek(rest_.first);
  }

  bool has_more() const { return rest_.size > 0; }

  void read_table(const TakeRow& take) {
    const auto head = get<TableHead>();
    if (head.begins != magic) refuse("no table of rows begins there");
    if (head != TableHead()) refuse("the rows are damaged, or need a later release of spikemux");
    Digest sum = checksum(bytes_of(head));
    do {
      const auto rows = get<std::uint64_t>();
      if (rows > most_rows_in_a_block) refuse("the rows are damaged");
      block_.resize(rows);
      read(std::as_writable_bytes(std::span(block_)));
      sum = checksum(std::as_bytes(std::span(block_)), sum);
      if (get<Digest>() != sum) refuse("the rows are damaged");
      for (const EdgeRow& row : block_) take(row);
    } while (!block_.empty());
  }

 private:
  template <class T>
  T get() {
    T value = {};
    read(std::as_writable_bytes(std::span(&value, 1)));
    return value;
  }

  void read(std::span<std::byte> into) {
    if (into.size() > rest_.size || reader_.read(into) < into.size()) refuse("the rows end too early");
    rest_ = {rest_.first + into.size(), rest_.size - into.size()};
  }

  [[noreturn]] void refuse(std::string_view cause) const {
    throw InputError(fmt::format("{}, before byte {}: {}", file_.string(), rest_.first, cause));
  }

  Path file_;
  FileReader reader_;
  ByteRange rest_;
  std::vector<EdgeRow> block_;
};

}  // namespace

bool has_binary_rows(const Path& file) {
  Magic first = {};
  return open_rows(file).read(std::as_writable_bytes(std::span(first))) == first.size() && first == magic;
}

void read_binary_rows(const Path& file, std::optional<ByteRange> part, const TakeRow& take) {
  for (TableReader reader(file, part); reader.has_more();) reader.read_table(take);
}

BinaryRowWriter::BinaryRowWriter(Path file) : file_(std::move(file)), stream_(file_, std::ios::binary) {
  write({});
}

void BinaryRowWriter::add(const EdgeRow& row) {
  block_.push_back(row);
  if (block_.size() == most_rows_in_a_block) write_block();
}

ByteRange BinaryRowWriter::end_table() {
  if (!block_.empty()) write_block();
  write_block();  // An empty one ends the table.
  stream_.flush();
  write({});
  return std::exchange(table_, {table_.first + table_.size, 0});
}

void BinaryRowWriter::write_block() {
  if (table_.size == 0) {
    const TableHead head;
    write(bytes_of(head));
    checksum_ = checksum(bytes_of(head));
  }
  const ByteView rows = std::as_bytes(std::span(block_));
  checksum_ = checksum(rows, checksum_);
  write(bytes_of(std::uint64_t{block_.size()}));
  write(rows);
  write(bytes_of(checksum_));
  block_.clear();
}

/// Also reports an earlier failure of the stream.
void BinaryRowWriter::write(ByteView bytes) {
  if (!stream_.write(reinterpret_cast<const char*>(bytes.data()), static_cast<std::streamsize>(bytes.size())))
    throw DiskError(fmt::format("cannot write {}: {}", file_.string(), std::strerror(errno)));
  table_.size += bytes.size();
}

}  // namespace spikemux::sim
