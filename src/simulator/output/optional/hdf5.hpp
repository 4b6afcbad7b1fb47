// What SONATA's spike files and reports share, over HDF5's C interface.
#pragma once

#include <fmt/format.h>
#include <hdf5.h>

#include <utility>

#include "spikemux/disk.hpp"

namespace spikemux::sim::hdf5 {

template <class Result>
Result checked(Result result) {
  if (result >= 0) return result;
  std::string cause;
  const auto keep_innermost = [](unsigned depth, const H5E_error2_t* error, void* text) -> herr_t {
    if (depth == 0 && error->desc != nullptr) *static_cast<std::string*>(text) = error->desc;
    return 0;
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, keep_innermost, &cause);
  // The system's reason, if there is one, stands in quotes among buffer addresses and offsets.
  constexpr std::string_view marker = "error message = '";
  if (const std::size_t at = cause.find(marker); at != std::string::npos) {
    cause.erase(0, at + marker.size());
    cause.resize(std::min(cause.size(), cause.find('\'')));
  }
  throw Error("cannot write the SONATA file: " + cause);
}

/// Any HDF5 object.
class Handle {
 public:
  explicit Handle(hid_t id) : id_(checked(id)) {}
  Handle(Handle&& other) noexcept : id_(other.release()) {}
  ~Handle() {
    if (id_ >= 0) H5Idec_ref(id_);
  }

  operator hid_t() const { return id_; }
  hid_t release() { return std::exchange(id_, H5I_INVALID_HID); }

 private:
  hid_t id_;
};

inline Handle vector_space(hsize_t size) { return Handle(H5Screate_simple(1, &size, nullptr)); }

inline void set_attribute(hid_t object, const char* name, hid_t type, const void* value,
                          const Handle& space = Handle(H5Screate(H5S_SCALAR))) {
  const Handle attribute(H5Acreate2(object, name, type, space, H5P_DEFAULT, H5P_DEFAULT));
  checked(H5Awrite(attribute, type, value));
}

inline void set_text_attribute(hid_t object, const char* name, const char* text) {
  const Handle type(H5Tcopy(H5T_C_S1));
  checked(H5Tset_size(type, H5T_VARIABLE));
  checked(H5Tset_cset(type, H5T_CSET_UTF8));
  set_attribute(object, name, type, &text);
}

/// HDF5 reads a slash as a path and "." as the parent itself. They are escaped as in a URL, and so is a
/// percent sign that would look like such an escape.
inline std::string group_name(std::string_view population) {
  if (population == ".") return "%2E";
  const auto is_hex = [&](std::size_t at) {
    return at < population.size() && std::isxdigit(static_cast<unsigned char>(population[at])) != 0;
  };
  std::string name;
  for (std::size_t at = 0; at < population.size(); ++at) {
    const char letter = population[at];
    const bool escape = letter == '/' || (letter == '%' && is_hex(at + 1) && is_hex(at + 2));
    name += escape ? fmt::format("%{:02X}", static_cast<int>(letter)) : std::string(1, letter);
  }
  return name;
}

inline Handle create_group(hid_t parent, const std::string& name) {
  const Handle link(H5Pcreate(H5P_LINK_CREATE));
  checked(H5Pset_char_encoding(link, H5T_CSET_UTF8));
  return Handle(H5Gcreate2(parent, name.c_str(), link, H5P_DEFAULT, H5P_DEFAULT));
}

inline Handle create_dataset(hid_t group, const char* name, hid_t type, hsize_t size) {
  return Handle(H5Dcreate2(group, name, type, vector_space(size), H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT));
}

/// Close it with H5Fclose(), which reports a failure.
inline Handle create_sonata_file(const Path& file) {
  constexpr std::uint32_t sonata_magic = 0x0a7a;
  constexpr std::uint32_t sonata_version[] = {0, 1};
  H5dont_atexit();  // After a full disk, the library's clean-up would crash on the file that it cannot close.
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  // Without the sieve buffer every write is made at once, so its failure is not lost in a destructor.
  const Handle access(H5Pcreate(H5P_FILE_ACCESS));
  checked(H5Pset_sieve_buf_size(access, 0));
#if H5_VERSION_GE(1, 12, 1) || (H5_VERSION_GE(1, 10, 7) && H5_VERS_MINOR == 10)
  // Many cluster file systems refuse its lock, and nobody opens a draft.
  checked(H5Pset_file_locking(access, false, true));
#endif
  Handle root(H5Fcreate(file.c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, access));
  set_attribute(root, "magic", H5T_STD_U32LE, &sonata_magic);
  set_attribute(root, "version", H5T_STD_U32LE, sonata_version, vector_space(2));
  return root;
}

}  // namespace spikemux::sim::hdf5
