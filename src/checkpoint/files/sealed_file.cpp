#include "checkpoint/files/sealed_file.hpp"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "checkpoint/earlier_formats.hpp"

namespace spikemux::checkpoint {
namespace {

/// A file's first bytes have this form in all versions, and are checksummed so that damage never looks like a
/// later version.
struct Prefix {
  std::array<char, 8> magic = {'s', 'p', 'i', 'k', 'e', 'm', 'u', 'x'};
  std::uint32_t version = format_version;
  FileKind kind{};
  Digest check = 0;

  Digest expected_check() const { return checksum(bytes_of(*this).first(sizeof(Prefix) - sizeof check)); }
};
static_assert(sizeof(Prefix) == body_offset);

struct Footer {
  std::uint64_t body_end = 0;
  Digest description_checksum = 0;  ///< Seeded with body_end.
};

template <Plain T>
std::span<std::byte> writable_bytes_of(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

bool leads_elsewhere_below(Disk& disk, const Path& parent, Path path) {
  while (path != parent && !disk.leads_elsewhere(path)) path = path.parent_path();
  return path != parent;
}

}  // namespace

Damage::Damage(const Path& path, std::string_view reason)
    : FormatError(fmt::format("{} is damaged: {}", path.string(), reason)), file(path) {}

Damage::Damage(Path path, const BrokenFile& error)
    : FormatError(error.what()), file(std::move(path)), is_unread(true) {}

void Damage::throw_if_unread() const {
  if (is_unread) throw BrokenFile(what());
}

bool has_vanished(Disk& disk, const Path& file) try { return !disk.open(file); } catch (const BrokenFile&) {
  return false;
}

void discard(Disk& disk, const Path& path) {
  try {
    disk.remove(path);
  } catch (const BrokenFile&) {
  }
}

std::vector<std::string> list_unless_broken(Disk& disk, const Path& folder) try {
  return disk.list(folder);
} catch (const BrokenFile&) {
  return {};
}

bool is_broken_name(Disk& disk, const Path& path) {
  for (int attempt = 0; attempt < 2; ++attempt) {
    try {
      disk.is_folder(path);
      return false;
    } catch (const BrokenFile&) {  // The error may pass.
    }
  }
  return true;
}

bool is_broken_folder(Disk& disk, const Path& folder) { return is_broken_name(disk, folder / "any"); }

void refuse_other_model(const Path& file) {
  throw InputError(
      fmt::format("{} was saved for another model, wiring or version of the numerics", file.string()));
}

void make_durable_folder(Disk& disk, const Path& folder) {
  disk.make_folder(folder);
  // Parents that were there are synced too: a process that died may have made them and never synced them.
  for (Path path = folder; path.has_relative_path();) {
    path = path.parent_path();
    try {
      disk.sync_folder(path.empty() ? "." : path);
    } catch (const DiskError&) {
      // No run has made a mount or a link, and the file system above one may be read-only.
      if (!leads_elsewhere_below(disk, path, folder)) throw;
    }
  }
}

void write_and_sync_early(File& file, std::uint64_t offset, ByteView bytes) {
  constexpr std::uint64_t sync_stride = 8 << 20;
  if (!bytes.empty()) file.write(offset, bytes);
  if ((offset + bytes.size()) / sync_stride > offset / sync_stride) file.begin_sync();
}

std::uint64_t seal(File& file, FileKind kind, std::uint64_t body_end, ByteView description) {
  Prefix prefix{.kind = kind};
  prefix.check = prefix.expected_check();
  file.write(0, bytes_of(prefix));
  file.write(body_end, description);
  file.write(body_end + description.size(), bytes_of(Footer{body_end, checksum(description, body_end)}));
  return body_end + description.size() + sizeof(Footer);
}

NewFile::NewFile(Disk& disk, Path path, std::string_view tag)
    : disk_(disk), path_(std::move(path)), unfinished_(path_) {
  unfinished_ += tag;
  unfinished_ += unfinished_suffix;
  file_ = disk_.create(unfinished_);
}

NewFile::~NewFile() {
  if (published_) return;
  try {
    file_.reset();
    disk_.remove(unfinished_);
  } catch (...) {  // the next recovery removes it
  }
}

SealedFile NewFile::read_back(std::uint64_t size) const {
  return {file_, published_ ? path_ : unfinished_, size};
}

void NewFile::publish() {
  file_->sync();
  disk_.rename(unfinished_, path_);
  published_ = true;
}

void NewFile::replace() {
  try {
    if (disk_.is_folder(path_)) disk_.remove(path_);
  } catch (const BrokenFile&) {  // The rename may work all the same.
  }
  publish();
}

SealedFile::SealedFile(Disk& disk, Path path, FileKind kind)
    : path_(std::move(path)), file_(damage_if_broken(path_, [&] { return disk.open(path_); })) {
  if (!file_) throw Damage(path_, "it is missing");
  read_prefix(kind);
  read_footer(damage_if_broken(path_, [&] { return file_->size(); }));
}

SealedFile::SealedFile(std::shared_ptr<File> file, Path path, std::uint64_t size)
    : path_(std::move(path)), file_(std::move(file)) {
  read_prefix(FileKind::part);
  read_footer(size);
}

void SealedFile::read_footer(std::uint64_t size) {
  if (size < body_offset + sizeof(Footer)) throw Damage(path_, "it ends too early");
  const std::uint64_t footer_offset = size - sizeof(Footer);
  Footer footer;
  read_exactly(footer_offset, writable_bytes_of(footer));
  if (footer.body_end < body_offset || footer.body_end > footer_offset) {
    throw Damage(path_, "its end is missing or wrong");
  }
  body_end_ = footer.body_end;
  description_bytes_ = footer_offset - body_end_;
  description_checksum_ = footer.description_checksum;
}

std::uint64_t SealedFile::size() const { return body_end_ + description_bytes_ + sizeof(Footer); }

Description SealedFile::read_description() const {
  Bytes description(description_bytes_);
  read_exactly(body_end_, description);
  if (checksum(description, body_end_) != description_checksum_) {
    throw Damage(path_, "its description has a wrong checksum");
  }
  if (version_ <= earlier::last_version) return earlier::description(std::move(description));
  return naming_damage(path_, [&] { return decode_description(description, path_); });
}

void SealedFile::read(std::uint64_t offset, std::uint64_t size, Bytes& into) const {
  if (offset > body_end_ || size > body_end_ - offset) throw Damage(path_, "it points past its end");
  into.resize(size);
  if (size > 0) read_exactly(offset, into);
}

void SealedFile::read_exactly(std::uint64_t offset, std::span<std::byte> into) const {
  if (damage_if_broken(path_, [&] { return file_->read(offset, into); }) != into.size())
    throw Damage(path_, "it ends too early");
}

void SealedFile::read_prefix(FileKind kind) {
  Prefix prefix;
  read_exactly(0, writable_bytes_of(prefix));
  if (prefix.magic != Prefix().magic || prefix.check != prefix.expected_check()) {
    throw Damage(path_, "its first bytes are wrong");
  }
  if (prefix.version > format_version) {
    throw InputError(fmt::format("{} has format version {}, and this spikemux reads versions up to {}",
                                 path_.string(), prefix.version, format_version));
  }
  if (prefix.kind != kind) throw Damage(path_, "it is another kind of file");
  version_ = prefix.version;
}

}  // namespace spikemux::checkpoint
