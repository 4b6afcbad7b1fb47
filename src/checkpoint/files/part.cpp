#include "checkpoint/files/part.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <thread>
#include <utility>

#include "spikemux/prefetch.hpp"

namespace spikemux::checkpoint {
namespace {

static_assert(sizeof(PartHeader) == 48, "stored without padding");

constexpr std::size_t batch_bytes = 256 << 10;
constexpr std::size_t held_piece_bytes = 4 << 20;
constexpr std::size_t scan_bytes = 256 << 10;
constexpr SourceId no_source = std::numeric_limits<SourceId>::max();

void check_item(const SealedFile& file, const ItemEntry& entry, ByteView item) {
  if (item_checksum(entry.id, item) != entry.checksum) {
    throw Damage(file.path(), fmt::format("the state of source {} has a wrong checksum", entry.id));
  }
}

}  // namespace

void read_item(const SealedFile& file, const ItemEntry& entry, Bytes& item) {
  file.read(entry.offset, entry.size, item);
  check_item(file, entry, item);
}

PartWriter::PartWriter(Disk& disk, const Path& path, Placement placement, Rank rank,
                       std::optional<Step> anchor, Chain chain)
    : output_(disk, path),
      placement_(std::move(placement)),
      rank_(rank),
      anchor_(anchor),
      chain_(std::move(chain)),
      index_(placement_.count_on(rank), {.id = no_source}) {}

void PartWriter::add(SourceId id, ByteView item) {
  if (item.size() > std::numeric_limits<std::uint32_t>::max()) {
    throw InputError(fmt::format("the state of source {} takes more than 4 GiB", id));
  }
  ItemEntry& entry = claim_entry(id);
  entry.size = static_cast<std::uint32_t>(item.size());
  entry.checksum = item_checksum(id, item);
  ItemBatch* const batch = item.size() < batch_bytes / 2 ? take_batch() : nullptr;
  if (batch == nullptr) {
    entry.offset = append(item);
    return;
  }
  entry.offset = batch->bytes.size();
  batch->entries.push_back(&entry);
  batch->bytes.insert(batch->bytes.end(), item.begin(), item.end());
  if (batch->bytes.size() >= batch_bytes) flush(*batch);
  batch->taken.store(false, std::memory_order_release);
}

std::uint64_t PartWriter::expected_bytes() const {
  std::uint64_t bytes = end_ + index_.size() * usual_bytes_per_entry;
  for (const ItemBatch& batch : batches_) bytes += batch.bytes.size();
  return bytes;
}

ItemEntry& PartWriter::claim_entry(SourceId id) {
  if (id >= placement_.sources() || placement_.rank_of(id) != rank_) {
    throw UsageError(fmt::format("rank {} saves an item for source {}, which is not its own", rank_, id));
  }
  ItemEntry& entry = index_[placement_.index_of(id)];
  if (std::exchange(entry.id, id) != no_source) throw UsageError(fmt::format("source {} is saved twice", id));
  return entry;
}

/// Each thread tends to get the same batch, and none ever waits for one.
PartWriter::ItemBatch* PartWriter::take_batch() {
  const std::size_t home = mix(std::hash<std::thread::id>()(std::this_thread::get_id()));
  for (std::size_t i = 0; i < batches_.size(); ++i) {
    ItemBatch& batch = batches_[(home + i) % batches_.size()];
    if (!batch.taken.exchange(true, std::memory_order_acquire)) return &batch;
  }
  return nullptr;
}

void PartWriter::flush(ItemBatch& batch) {
  const std::uint64_t offset = append(batch.bytes);
  for (ItemEntry* entry : batch.entries) entry->offset += offset;
  batch.entries.clear();
  batch.bytes.clear();
}

std::uint64_t PartWriter::append(ByteView bytes) {
  const std::uint64_t offset = end_.fetch_add(bytes.size());
  const std::span room = held_.subspan(std::min<std::uint64_t>(offset, held_.size()));
  const std::size_t held = std::min(room.size(), bytes.size());
  std::copy_n(bytes.begin(), held, room.begin());
  if (held < bytes.size()) output_.file().write(offset + held, bytes.subspan(held));
  return offset;
}

std::span<std::byte> PartWriter::unused_room() const {
  return held_.subspan(
      std::min<std::uint64_t>(held_.size(), (item_bytes() + page_bytes - 1) / page_bytes * page_bytes));
}

/// All pieces but the first and the last are whole pages, for a file that bypasses the cache.
void PartWriter::write_held() {
  const std::size_t end = std::min<std::uint64_t>(end_, held_.size());
  for (std::size_t at = body_offset, next = 0; at < end; at = next) {
    next = at < page_bytes ? page_bytes : std::min(at + held_piece_bytes, end / page_bytes * page_bytes);
    if (next <= at || next > end) next = end;
    output_.file().write(at, held_.subspan(at, next - at));
  }
  held_ = {};
}

void PartWriter::seal(const PartHeader& header, const StoredRun& run, const Counts& counts, ByteView tail) {
  for (std::uint32_t i = 0; i < index_.size(); ++i) {
    if (index_[i].id != no_source) continue;
    throw UsageError(fmt::format("no item was saved for source {}", placement_.source_at(rank_, i)));
  }
  write_held();
  for (ItemBatch& batch : batches_) {
    flush(batch);
    batch.bytes.shrink_to_fit();
  }
  Bytes description;
  ByteWriter output(description);
  output.put(header);
  output.array(counts.to_bytes());
  write_index(std::move(index_), output);
  output.array(tail);
  if (anchor_) output.put(*anchor_);
  description = encode_description(description, run, chain_);
  if (anchor_) mark_as_brief(description);
  sealed_bytes_ = checkpoint::seal(output_.file(), FileKind::part, end_, description);
}

PartReader::PartReader(SealedFile file) : file_(std::move(file)) {
  naming_damage(file_.path(), [&] {
    const Description description = file_.read_description();
    ByteReader input(description.fixed);
    header_ = input.get<PartHeader>();
    run_ = description.run;
    run_.digest = header_.model;
    counts_ = Counts::from_bytes(input.view());
    index_ = read_index(input, file_, header_.sources);
    read_ahead_ = std::make_unique<ReadAhead>(index_);
    tail_ = input.array<std::byte>();
    if (!input.empty()) anchor_ = input.get<Step>();
    chain_ = description.chain;
    if (anchor_ > header_.checkpoint.step) throw FormatError("its log begins too late");
    if (!chain_.fresh.empty() && chain_.fresh.back().id.step > header_.checkpoint.step)
      throw FormatError("its fresh slices are of a later step");
    chain_.check(anchor_);
  });
}

void PartReader::read(SourceId id, Bytes& item) {
  const auto entry =
      std::partition_point(index_.begin(), index_.end(), [id](const ItemEntry& e) { return e.id < id; });
  if (entry == index_.end() || entry->id != id) {
    throw UsageError(fmt::format("rank {} loads source {}, which is not its own", header_.part, id));
  }
  read_ahead_->read(file_, *entry, item);
  check_item(file_, *entry, item);
}

void PartReader::verify() const {
  constexpr std::size_t at_once = 1 << 18;  // A scan copies its entries, and the run's memory is in use.
  for (std::size_t first = 0; first < index_.size(); first += at_once) {
    Scan scan(*this, std::span(index_).subspan(first, std::min(at_once, index_.size() - first)));
    while (!scan.done()) scan.next();
  }
}

PartReader::Scan::Scan(const PartReader& part, std::span<const ItemEntry> entries)
    : part_(part), entries_(entries.begin(), entries.end()) {
  sort_by_offset(entries_);
}

PartReader::Scan::Scan(const PartReader& part, double start) : Scan(part, part.index_) {
  const auto first = static_cast<std::ptrdiff_t>(start * static_cast<double>(entries_.size()));
  std::rotate(entries_.begin(), entries_.begin() + first, entries_.end());
}

std::pair<SourceId, ByteView> PartReader::Scan::next() {
  const ItemEntry& entry = entries_[next_++];
  if (entry.offset < window_offset_ || entry.offset + entry.size > window_offset_ + window_.size()) {
    window_offset_ = entry.offset;
    const std::uint64_t ahead = std::min<std::uint64_t>(scan_bytes, part_.file_.body_end() - entry.offset);
    part_.file_.read(entry.offset, std::max<std::uint64_t>(entry.size, ahead), window_);
  }
  const ByteView item = ByteView(window_).subspan(entry.offset - window_offset_, entry.size);
  check_item(part_.file_, entry, item);
  return {entry.id, item};
}

}  // namespace spikemux::checkpoint
