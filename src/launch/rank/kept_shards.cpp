#include "launch/rank/kept_shards.hpp"

#include <algorithm>
#include <map>
#include <numeric>

#include "launch/rank/gather.hpp"

namespace spikemux::launch {
namespace {

/// It seeds the checksum, so that a table of another format counts as none.
constexpr Digest format = 1;
/// Several times a table of the largest run.
constexpr std::uint64_t most_file_bytes = 64 << 20;

Digest digest_of(const sim::Model& model, const sim::EngineOptions& engine) {
  const std::array<std::uint64_t, 5> values{model.neurons(), engine.threads,
                                            static_cast<std::uint64_t>(engine.compression),
                                            static_cast<std::uint64_t>(engine.sharing), engine.always_blocks};
  return checksum(std::as_bytes(std::span(values)));
}

/// By former rank, today's.
std::vector<Rank> same_holders(std::span<const Digest> former, std::span<const Digest> today) {
  std::map<Digest, Rank> ranks;
  for (Rank rank = 0; rank < today.size(); ++rank) ranks.emplace(today[rank], rank);
  std::vector<Rank> same;
  for (const Digest holder : former) {
    const auto found = ranks.extract(holder);
    same.push_back(found ? found.mapped() : sim::no_owner);
  }
  return same;
}

/// New ranks take the places of those that are gone, in their order.
std::vector<Rank> heirs_of(std::span<const Digest> former, std::span<const Digest> today) {
  std::vector<Rank> heirs = same_holders(former, today);
  std::vector<bool> is_known(today.size());
  for (const Rank heir : heirs) {
    if (heir != sim::no_owner) is_known[heir] = true;
  }
  auto gone = heirs.begin();
  for (Rank rank = 0; rank < today.size(); ++rank) {
    gone = std::find(gone, heirs.end(), sim::no_owner);
    if (!is_known[rank] && gone != heirs.end()) *gone = rank;
  }
  return heirs;
}

/// The first placement needs no look-ups in a table, and keeps the digest that older files have.
std::optional<Placement> moved_by(const sim::ShardTable& table, const sim::Model& model, Rank processes,
                                  const sim::EngineOptions& engine) {
  if (table == sim::first_shards(model, processes, engine)) return {};
  return sim::placement_of(table, model, processes);
}

}  // namespace

Bytes DealtShards::to_bytes() const {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.put(number);
  writer.put(options);
  writer.array(holders);
  writer.array(shares);
  writer.put(table.first_processes);
  writer.put(table.block_size);
  writer.array(table.owners);
  writer.array(table.patches);
  writer.put(checksum(bytes, format));
  return bytes;
}

DealtShards DealtShards::from_bytes(ByteView bytes) try {
  ByteReader reader(bytes);
  DealtShards dealt{
      reader.get<std::uint64_t>(),
      reader.get<Digest>(),
      reader.array<Digest>(),
      reader.array<double>(),
      {reader.get<Rank>(), reader.get<std::uint32_t>(), reader.array<Rank>(), reader.array<Rank>()}};
  const auto sum = reader.get<Digest>();
  const bool is_intact = reader.empty() && sum == checksum(bytes.first(bytes.size() - sizeof sum), format);
  return is_intact ? dealt : DealtShards();
} catch (const FormatError&) {
  return {};
}

std::optional<Shares> DealtShards::shares_of(std::span<const Digest> todays_holders) const {
  Shares kept;
  for (const Rank former : same_holders(todays_holders, holders)) {
    if (former == sim::no_owner) return {};
    kept.push_back(shares.at(former));
  }
  if (std::ranges::count(kept, kept.front()) == std::ssize(kept))
    return equal_shares(static_cast<Rank>(kept.size()));
  if (kept.size() == shares.size()) return kept;
  const double mean = std::accumulate(kept.begin(), kept.end(), 0.0) / static_cast<double>(kept.size());
  for (double& share : kept) share /= mean;
  return kept;
}

DealtShards DealtShards::dealt_to(std::vector<Digest> todays_holders, const sim::Model& model,
                                  const sim::EngineOptions& engine) const {
  const auto processes = static_cast<Rank>(todays_holders.size());
  DealtShards next{number, digest_of(model, engine), std::move(todays_holders),
                   engine.shares.empty() ? equal_shares(processes) : engine.shares, table};
  if (number == 0 || options != next.options || !sim::shards_suit(table, model, processes, engine)) {
    next.table = sim::first_shards(model, processes, engine);
  } else if (holders != next.holders || shares != next.shares) {
    const std::vector<Rank> heirs = heirs_of(holders, next.holders);
    for (Rank& owner : next.table.owners) owner = heirs.at(owner);
    const auto first_gone = static_cast<Rank>(std::ranges::find(heirs, sim::no_owner) - heirs.begin());
    const bool is_as_before =
        heirs.size() == processes && first_gone == processes &&
        std::ranges::equal(heirs, shares, {}, [&](Rank heir) { return next.shares[heir]; });
    if (!is_as_before) sim::move_shards(next.table, next.shares, first_gone);
  }
  if (next.to_bytes() != to_bytes()) ++next.number;
  return next;
}

KeptShards::KeptShards(Communicator& communicator, std::unique_ptr<Disk> disk, const Path& run_folder)
    : communicator_(communicator), disk_(std::move(disk)), file_(run_folder / "checkpoints" / "shards") {}

void KeptShards::recall() {
  const Machines& machines = communicator_.machines();
  if (machines.count() == 1) return;
  const Machine machine = machines.of(communicator_.rank());
  const std::span<const Rank> here = machines.ranks_on(machine);
  const auto place = static_cast<Digest>(std::ranges::find(here, communicator_.rank()) - here.begin());
  holders_ = gather(communicator_, checksum(text_bytes(machines.name(machine)), place));
  if (dealt_.number == 0 && speaks()) dealt_ = DealtShards::from_bytes(read_file());
  dealt_ = DealtShards::from_bytes(newest_of_all(communicator_, dealt_.to_bytes()));
}

std::optional<Placement> KeptShards::deal(const sim::Model& model, const sim::EngineOptions& engine) {
  if (holders_.empty()) return {};
  dealt_ = dealt_.dealt_to(holders_, model, engine);
  is_stored_ = !speaks();
  return moved_by(dealt_.table, model, communicator_.size(), engine);
}

Placement KeptShards::preview(const sim::Model& model, const sim::EngineOptions& engine) const {
  sim::EngineOptions next = engine;
  next.moved = moved_by(dealt_.dealt_to(holders_, model, engine).table, model, communicator_.size(), engine);
  return next.placement(model, communicator_.size());
}

void KeptShards::store() try {
  if (std::exchange(is_stored_, true)) return;
  const Bytes bytes = dealt_.to_bytes();
  if (read_file() == bytes) return;
  // In place, so that a crash leaves no draft. The other disks and the checksum see to a torn file.
  disk_->remove(file_);
  const std::unique_ptr<File> file = disk_->create(file_);
  file->write(0, bytes);
  file->sync();
  disk_->sync_folder(file_.parent_path());
} catch (const DiskError&) {  // A machine that shares the folder came first, or the next save will tell.
}

bool KeptShards::speaks() const {
  const Machines& machines = communicator_.machines();
  return machines.ranks_on(machines.of(communicator_.rank())).front() == communicator_.rank();
}

Bytes KeptShards::read_file() const try {
  const std::unique_ptr<File> file = disk_->open(file_);
  Bytes bytes(file ? std::min(file->size(), most_file_bytes) : 0);
  if (file) bytes.resize(file->read(0, bytes));
  return bytes;
} catch (const DiskError&) {
  return {};
}

}  // namespace spikemux::launch
