#include "launch/serving/model_mending.hpp"

#include <fmt/format.h>

#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/guards/guarded_disk.hpp"
#include "launch/serving/outbound.hpp"
#include "launch/status/console.hpp"
#include "launch/status/progress.hpp"

namespace spikemux::launch {
namespace {

constexpr std::uint64_t chunk_bytes = 1 << 20;

class ModelMender {
 public:
  ModelMender(Communicator& communicator, const Job& job, DiskWatch& disk_watch)
      : communicator_(communicator),
        job_(job),
        disk_watch_(disk_watch),
        disk_(disk_watch.watch(make_guarded_disk(job.folder, job.check_folder))),
        copy_(model_folder(job.folder)) {}

  /// Those of the first rank.
  std::vector<StoredFile> damaged_files() {
    Bytes bytes;
    ByteWriter writer(bytes);
    for (const StoredFile& file : job_.manifest.files) {
      if (!is_first() || is_intact(copy_, file)) continue;
      writer.array(file.name);
      writer.put(file.size);
      writer.put(file.checksum);
    }
    bytes = broadcast(communicator_, std::move(bytes));
    std::vector<StoredFile> files;
    for (ByteReader reader(bytes); !reader.rest().empty();)
      files.push_back({reader.text(), reader.get<std::uint64_t>(), reader.get<Digest>()});
    return files;
  }

  void mend(const StoredFile& file) {
    const Rank rank = communicator_.rank();
    bool offers =
        !is_first() && speaks_for_machine(rank, communicator_.machines(), {}) && is_intact(copy_, file);
    for (Rank source = 0; (source = highest(offers ? rank : 0)) != 0; offers &= rank != source) {
      if (highest(fetch(file, source) ? 1 : 0) != 0) return;
    }
  }

 private:
  bool is_first() const { return communicator_.rank() == 0; }
  Rank highest(Rank own) {
    return static_cast<Rank>(all_reduce(communicator_, Channel::main, {own}, Reduction::max)[0]);
  }

  bool is_intact(const Path& folder, const StoredFile& file) {
    return disk_watch_.during("read", folder, [&] { return find_unusable(folder, {file}).empty(); });
  }

  /// A failed read only spoils the draft, so that the next machine is asked.
  Bytes read_chunk(const StoredFile& file, std::uint64_t at) try {
    Bytes chunk(std::min(chunk_bytes, file.size - at));
    const std::unique_ptr<File> source = disk_->open(copy_ / file.name);
    chunk.resize(source ? source->read(at, chunk) : 0);
    return chunk;
  } catch (const DiskError&) {
    return {};
  }

  /// True on the first rank once the file is in place. Until then the old one stays, since it may only have
  /// been unreadable for a moment.
  bool fetch(const StoredFile& file, Rank source) {
    std::optional<ModelCopyDraft> draft;
    std::unique_ptr<File> target;
    if (is_first()) {
      job_.check_folder();
      target = disk_->create(draft.emplace(job_.folder, 0).path() / file.name);
    }
    for (std::uint64_t at = 0; at < file.size; at += chunk_bytes) {
      const Bytes chunk =
          broadcast(communicator_, communicator_.rank() == source ? read_chunk(file, at) : Bytes());
      if (target) target->write(at, chunk);
    }
    if (!draft) return false;
    target->sync();
    if (!is_intact(draft->path(), file)) return false;
    disk_->make_folder(copy_);
    disk_->rename(draft->path() / file.name, copy_ / file.name);
    disk_->sync_folder(copy_);
    disk_->sync_folder(job_.folder);
    mention(fmt::format("{} was lost or damaged; got it from another machine", (copy_ / file.name).string()));
    return true;
  }

  Communicator& communicator_;
  const Job& job_;
  DiskWatch& disk_watch_;
  std::unique_ptr<Disk> disk_;
  Path copy_;
};

}  // namespace

void mend_scripts_model(Communicator& communicator, const Job& job, DiskWatch& disk_watch) {
  if (!job.is_served || communicator.machines().count() == 1) return;
  ModelMender mender(communicator, job, disk_watch);
  for (const StoredFile& file : mender.damaged_files()) mender.mend(file);
}

}  // namespace spikemux::launch
